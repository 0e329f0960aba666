"""Runs the scenarios in scenarios/faults side by side, and the checker on each record."""
