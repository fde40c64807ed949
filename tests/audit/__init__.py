"""Records what clients send and get back while hosts fail, and holds that against each promise."""
