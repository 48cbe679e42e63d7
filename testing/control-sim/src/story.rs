//! What a storm prints, by the simulated clock.

use std::sync::LazyLock;
use std::time::{Duration, Instant};

/// The time since the storm began.
pub fn now() -> Duration {
    static BEGAN: LazyLock<Instant> = LazyLock::new(Instant::now);
    BEGAN.elapsed()
}

pub fn secs(count: u64) -> Duration {
    Duration::from_secs(count)
}

/// A time of up to so many seconds. Short ones are the likeliest.
pub fn some_time(most: f64) -> Duration {
    Duration::from_secs_f64(most * fastrand::f64().powi(2))
}

pub fn chance(of: f64) -> bool {
    fastrand::f64() < of
}

pub fn pick<T: Clone>(among: &[T]) -> T {
    among[fastrand::usize(..among.len())].clone()
}

/// Adds a line to the story.
macro_rules! tell {
    ($($words:tt)*) => {
        println!("{:8.3} {}", $crate::story::now().as_secs_f64(), format_args!($($words)*))
    };
}

/// Ends the storm as failed.
macro_rules! fail {
    ($($words:tt)*) => {{
        tell!("FAILED: {}", format_args!($($words)*));
        std::process::exit(1)
    }};
}

/// Fails unless that holds.
macro_rules! demand {
    ($holds:expr, $($words:tt)*) => {
        if !$holds {
            fail!($($words)*)
        }
    };
}
