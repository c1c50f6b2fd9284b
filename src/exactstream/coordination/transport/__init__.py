"""Runs the state machines of `coordination` over TCP, and tells workers where to connect."""
