//! Panels of lines over one time axis, as SVG.

const LEFT: f64 = 60.0;
const WIDTH: f64 = 680.0;
const HEIGHT: f64 = 120.0;
const GAP: f64 = 40.0;
const COLOURS: [&str; 2] = ["#1f6feb", "#d1600f"];

pub struct Panel {
    pub title: &'static str,
    /// Each with a label and a value for every second.
    pub lines: Vec<(&'static str, Vec<f64>)>,
}

pub fn svg(panels: &[Panel], seconds: u32) -> String {
    let bottom = (HEIGHT + GAP) * panels.len() as f64;
    let x = |second: f64| LEFT + WIDTH * second / f64::from(seconds);
    let text = |x: f64, y: f64, style: &str, words: &str| {
        format!(r#"<text x="{x:.0}" y="{y:.0}" {style}>{words}</text>"#)
    };
    let mut parts = vec![
        format!(
            r#"<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 770 {}" font-family="sans-serif" font-size="12">"#,
            bottom + 30.0
        ),
        r#"<rect width="100%" height="100%" fill="white"/>"#.to_owned(),
    ];
    for (row, panel) in (1..).zip(panels) {
        let base = (HEIGHT + GAP) * f64::from(row);
        let values = panel.lines.iter().flat_map(|(_, values)| values).filter(|value| value.is_finite());
        let top = round_up(values.copied().fold(1.0, f64::max));
        let y = |value: f64| base - HEIGHT * value.min(top) / top;
        parts.push(text(LEFT, y(top) - 10.0, r#"font-weight="bold""#, panel.title));
        for level in [0.0, top / 2.0, top] {
            parts.push(format!(r##"<path d="M{LEFT} {}h{WIDTH}" stroke="#ddd"/>"##, y(level)));
            parts.push(text(LEFT - 8.0, y(level) + 4.0, r#"text-anchor="end""#, &level.to_string()));
        }
        for (((label, values), colour), label_x) in panel.lines.iter().zip(COLOURS).zip([630.0, 690.0]) {
            let point =
                |(second, &value): (u32, &f64)| format!("{:.1},{:.1}", x(f64::from(second) + 0.5), y(value));
            let points = (0..).zip(values).map(point).collect::<Vec<_>>().join(" ");
            parts.push(format!(
                r#"<polyline points="{points}" fill="none" stroke="{colour}" stroke-width="1.5"/>"#
            ));
            parts.push(text(label_x, y(top) - 10.0, &format!(r#"fill="{colour}""#), label));
        }
    }
    for second in (0..=6).map(|step| f64::from(seconds * step / 6)) {
        parts.push(text(x(second), bottom + 20.0, r#"text-anchor="middle""#, &format!("{second} s")));
    }
    parts.join("\n") + "\n</svg>\n"
}

/// To an even first digit, so that the middle of the axis is a round number too.
fn round_up(value: f64) -> f64 {
    let unit = 2.0 * 10f64.powf(value.log10().floor());
    (value / unit).ceil() * unit
}
