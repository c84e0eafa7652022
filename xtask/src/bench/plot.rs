//! The table as a picture: each figure against its target, on one logarithmic axis.

use super::rows::Target;
use super::samples::{Samples, Spread};

const WIDTH: usize = 860;
const LINE_HEIGHT: usize = 26;
const TOP: usize = 64;
const LABELS_END: f64 = 320.0;
const TARGET_X: f64 = 585.0;
const DOUBLING_WIDTH: f64 = 82.0;
const DOUBLINGS: i32 = 3;
const BASELINE_COLOUR: &str = "#999";
const COLOUR: &str = "#0b62a4";

pub fn draw(samples: &Samples, baseline: &Samples) -> String {
    let with_target = |(figure, spread): (&'static super::rows::Figure, _)| {
        Some((figure, figure.target?, spread))
    };
    let lines: Vec<_> = samples.measured().filter_map(with_target).collect();
    let bottom = TOP + lines.len() * LINE_HEIGHT;
    let mut parts = vec![
        format!(
            r#"<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {bottom}" font-family="sans-serif" font-size="13">"#
        ),
        r#"<rect width="100%" height="100%" fill="white"/>"#.into(),
        text(TARGET_X, 18, "middle", "black", "cost against the target: left of the line is met"),
        text(LABELS_END, 18, "end", BASELINE_COLOUR, "● baseline: median and range"),
        text(LABELS_END, 38, "end", COLOUR, "● now: median and range"),
    ];
    parts.extend((-DOUBLINGS..=DOUBLINGS).map(|doublings| grid_line(doublings, bottom)));
    for (index, (figure, target, spread)) in lines.into_iter().enumerate() {
        let y = TOP + index * LINE_HEIGHT;
        parts.push(text(LABELS_END, y + 4, "end", "black", figure.label));
        parts.extend(baseline.spread(figure).map(|old| mark(target, old, y - 4, BASELINE_COLOUR)));
        parts.push(mark(target, spread, y + 4, COLOUR));
    }
    parts.join("\n") + "\n</svg>\n"
}

fn x_of(shortfall: f64) -> f64 {
    let edge = f64::from(DOUBLINGS) + 0.15;
    (TARGET_X + shortfall.log2().clamp(-edge, edge) * DOUBLING_WIDTH).round()
}

fn grid_line(doublings: i32, bottom: usize) -> String {
    let factor = 2_f64.powi(doublings);
    let (x, colour) = (x_of(factor), if doublings == 0 { "black" } else { "#ddd" });
    let label = text(x, 38, "middle", "black", &format!("{factor}x"));
    format!(r#"<path d="M{x} 46V{bottom}" stroke="{colour}"/>{label}"#)
}

fn mark(target: Target, Spread { least, median, most }: Spread, y: usize, colour: &str) -> String {
    let [from, at, to] = [least, median, most].map(|value| x_of(target.shortfall(value)));
    let range = format!(r#"<path d="M{from} {y}H{to}" stroke="{colour}" stroke-width="2"/>"#);
    format!(r#"{range}<circle cx="{at}" cy="{y}" r="4" fill="{colour}"/>"#)
}

fn text(x: f64, y: usize, anchor: &str, colour: &str, words: &str) -> String {
    format!(r#"<text x="{x}" y="{y}" text-anchor="{anchor}" fill="{colour}">{words}</text>"#)
}
