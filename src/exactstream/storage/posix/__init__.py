"""Local and shared POSIX file systems."""
