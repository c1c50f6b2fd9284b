"""What the adapters of several trainers share."""
