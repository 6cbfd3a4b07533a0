# K106
