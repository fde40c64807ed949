"""Self-checking programs at random, under either engine, while things are killed and paused."""
