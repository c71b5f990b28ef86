"""Runs real relays and clients under load and faults, and writes down what they say."""
