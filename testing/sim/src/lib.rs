//! A seeded disk, clock and scheduler that the real store runs on.
