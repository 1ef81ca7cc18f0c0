# The controllers at full size

Status: current
