//! Latency against load: a line through each system's median round, and a dot for every round.

use std::path::Path;

use anyhow::Result;
use clap::ValueEnum;
use plotters::prelude::*;

use crate::summary::{TARGET_MS, Trial, curve, median};
use crate::system::System;

/// Longer waits, and rates that a system could not hold, are drawn at this edge.
const TOP_MS: f64 = 1000.0;

pub fn draw(trials: &[Trial], file: &Path) -> Result<()> {
    let rates = || trials.iter().flat_map(|trial| trial.rate).map(f64::from);
    let (Some(low), Some(high)) = (rates().reduce(f64::min), rates().reduce(f64::max)) else {
        return Ok(());
    };
    let (left, right) = (low / 1.15, high * 1.15);
    let area = SVGBackend::new(file, (860, 480)).into_drawing_area();
    area.fill(&WHITE)?;
    let mut chart = ChartBuilder::on(&area)
        .margin(20)
        .set_left_and_bottom_label_area_size(55)
        .build_cartesian_2d((left..right).log_scale(), (1.0..TOP_MS).log_scale())?;
    chart
        .configure_mesh()
        .x_desc("commits due each second, with 1 ms added to every fsync")
        .y_desc("wait of the slowest 1%, ms")
        .x_label_formatter(&|rate| format!("{:.0}k", rate / 1e3))
        .y_label_formatter(&|wait| format!("{wait:.0}"))
        .label_style(("sans-serif", 16))
        .light_line_style(BLACK.mix(0.05))
        .draw()?;
    let target = [(left, TARGET_MS), (right, TARGET_MS)];
    chart.draw_series(DashedLineSeries::new(target, 6, 6, BLACK.into()))?;

    for &system in System::value_variants() {
        let (curve, color) = (curve(trials, system), color(system));
        if curve.is_empty() {
            continue;
        }
        let point = |rate: u32, p99: f64| (f64::from(rate), p99.min(TOP_MS));
        let rounds =
            curve.iter().flat_map(|(rate, p99s)| p99s.iter().map(|&p99| point(*rate, p99)));
        chart.draw_series(rounds.map(|at| Circle::new(at, 3, color.filled())))?;
        let medians = curve.iter().map(|(rate, p99s)| point(*rate, median(p99s)));
        chart
            .draw_series(LineSeries::new(medians, color.stroke_width(2)))?
            .label(system.to_string())
            .legend(move |(x, y)| PathElement::new([(x, y), (x + 20, y)], color.stroke_width(3)));
    }
    let mut legend = chart.configure_series_labels();
    legend.position(SeriesLabelPosition::UpperRight).background_style(WHITE.mix(0.9));
    legend.label_font(("sans-serif", 16)).draw()?;
    Ok(area.present()?)
}

/// Colours that stay apart for colour-blind readers.
fn color(system: System) -> RGBColor {
    match system {
        System::Shardroot => RGBColor(0, 114, 178),
        System::ShardrootCluster => RGBColor(86, 180, 233),
        System::Rocksdb => RGBColor(213, 94, 0),
        System::Postgres => RGBColor(230, 159, 0),
        System::Valkey => RGBColor(204, 121, 167),
        System::Etcd => RGBColor(0, 158, 115),
        System::Baseline => RGBColor(130, 130, 130),
    }
}
