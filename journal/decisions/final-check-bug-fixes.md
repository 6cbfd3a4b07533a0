# The final check of the bug fixes
