module github.com/picoleta/ostraka

go 1.26
