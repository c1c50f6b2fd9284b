"""What a worker finds and checks before its run starts."""
