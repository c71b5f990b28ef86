"""Checks a record against the promises. It uses nothing of the programs or the recorder."""
