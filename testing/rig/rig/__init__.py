"""Runs a fleet under load and faults, checks what it promised, and reports."""
