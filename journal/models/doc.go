// Package models has the model checkers of rejected designs. Each file is a program of its own: go run FILE.
package models
