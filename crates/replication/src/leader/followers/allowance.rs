//! The bytes of history that a follower may be sent. Time earns them, and so does the log's growth.

use std::time::Duration;

use crate::MESSAGE_BYTES;

/// No more than this much time is saved up for sending history. It shares the leader's network with
/// the commits, which would queue behind a longer burst.
const BURST: Duration = Duration::from_millis(10);

/// A follower that could be sent nothing for this long was not held back by its allowance.
const PAUSE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Allowance {
    /// What time has earned, less what was spent.
    bytes: f64,
    /// What the log's growth has earned. It may come in bursts, so only a pause makes it lapse.
    growth: f64,
    /// When it was last counted, and how much the log had grown by then.
    counted: (Duration, usize),
}

impl Allowance {
    /// Whether any is left, now that the log has `grown` so far. `rate` is in bytes a second.
    pub fn is_left(&mut self, now: Duration, grown: usize, rate: u64) -> bool {
        let (then, grown_then) = std::mem::replace(&mut self.counted, (now, grown));
        let earned = rate as f64 * (now - then).as_secs_f64();
        let share = BURST.div_duration_f64(now - then).min(1.0);
        // A debt is paid from all that was earned. Only what is saved up is limited.
        let most = self.bytes.clamp(0.0, MESSAGE_BYTES as f64) + earned * share;
        self.bytes = most.min(self.bytes + earned);
        let growth = self.growth + (grown - grown_then) as f64;
        let paid = (-self.bytes).clamp(0.0, growth);
        self.bytes += paid;
        self.growth = if now - then < PAUSE { growth - paid } else { 0.0 };
        self.bytes >= 0.0
    }

    pub fn spend(&mut self, bytes: usize) {
        self.bytes -= bytes as f64;
    }

    /// When to count again, if it is overdrawn. An idle leader has no other reason to look so soon.
    pub fn due(&self) -> Option<Duration> {
        (self.bytes < 0.0).then(|| self.counted.0 + BURST / 2)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RATE: f64 = 32e6;

    /// Sends what `allowance` has at `now`, under a steady `load`.
    fn send(allowance: &mut Allowance, now: Duration, load: f64) -> f64 {
        let (grown, mut sent) = ((load * now.as_secs_f64()) as usize, 0.0);
        while allowance.is_left(now, grown, RATE as u64) {
            allowance.spend(MESSAGE_BYTES as usize);
            sent += MESSAGE_BYTES as f64;
        }
        sent
    }

    #[test]
    fn history_gains_on_the_log_at_its_rate_under_any_load() {
        for load in [0.0, 0.3 * RATE, RATE, 10.0 * RATE] {
            let (mut allowance, mut now, mut sent) = (Allowance::default(), Duration::ZERO, 0.0);
            while now < Duration::from_secs(10) {
                sent += send(&mut allowance, now, load);
                let next_batch = (load > 0.0).then(|| now + Duration::from_millis(2));
                now = next_batch.or(allowance.due()).unwrap();
            }
            let gain = sent / 10.0 - load;
            assert!((0.9 * RATE..1.1 * RATE).contains(&gain), "{gain} under {load}");
        }
    }

    /// Nothing is counted while a job reads. Were that time lost, the log could outgrow a replay.
    #[test]
    fn the_time_that_a_read_takes_counts_too() {
        let (mut allowance, mut now, mut sent) = (Allowance::default(), Duration::ZERO, 0.0);
        let (rate, load, read) = (RATE / 4.0, RATE / 2.0, Duration::from_millis(40));
        while now < Duration::from_secs(10) {
            if allowance.is_left(now, (load * now.as_secs_f64()) as usize, rate as u64) {
                now += read;
                allowance.spend(MESSAGE_BYTES as usize);
                sent += MESSAGE_BYTES as f64;
            } else {
                now += Duration::from_millis(2);
            }
        }
        let gain = sent / 10.0 - load;
        assert!((0.9 * rate..1.1 * rate).contains(&gain), "{gain}");
    }

    #[test]
    fn history_gains_as_fast_on_a_log_that_grows_in_bursts() {
        let (rate, burst, read) = (RATE / 16.0, 3 * MESSAGE_BYTES, Duration::from_millis(8));
        let (mut allowance, mut now, mut sent) = (Allowance::default(), Duration::ZERO, 0);
        let grown = |now: Duration| (now.as_millis() as u64 + 250) / 500 * burst;
        while now < Duration::from_secs(20) {
            if allowance.is_left(now, grown(now) as usize, rate as u64) {
                now += read;
                allowance.spend(MESSAGE_BYTES as usize);
                sent += MESSAGE_BYTES;
            } else {
                now = allowance.due().unwrap();
            }
        }
        let gain = (sent as f64 - grown(now) as f64) / 20.0;
        assert!((0.9 * rate..1.1 * rate).contains(&gain), "{gain}");
    }

    #[test]
    fn a_pause_earns_no_burst() {
        let sent = send(&mut Allowance::default(), Duration::from_secs(3), RATE);
        assert_eq!(sent, MESSAGE_BYTES as f64);
    }
}
