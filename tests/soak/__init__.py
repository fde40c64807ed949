"""Self-checking programs at random, while things are killed and paused."""
