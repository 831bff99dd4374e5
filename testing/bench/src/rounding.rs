//! Figures rounded for reports.

use std::time::Duration;

pub(crate) fn rate(count: u64, elapsed: Duration) -> u64 {
    ratio(count as f64, elapsed.as_secs_f64()) as u64
}

pub(crate) fn seconds(span: Duration) -> f64 {
    span.as_millis() as f64 / 1000.0
}

/// To four significant digits, and zero where there is nothing to divide by.
pub(crate) fn ratio(amount: f64, whole: f64) -> f64 {
    let exact = amount / whole;
    if !exact.is_normal() {
        return 0.0;
    }
    let scale = 10f64.powf(3.0 - exact.log10().floor()).max(1.0);
    (exact * scale).round() / scale
}
