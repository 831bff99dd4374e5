//! How `deputy top` lays an [`Activity`] out.

use bytesize::ByteSize;
use ratatui::buffer::Buffer;
use ratatui::layout::Constraint::{Fill, Length};
use ratatui::layout::{Layout, Rect};
use ratatui::style::{Color, Stylize};
use ratatui::text::{Line, Text};
use ratatui::widgets::{Block, RenderDirection, Row, Sparkline, Table, Widget};

use super::activity::{Activity, Busy};
use crate::status::verdict;

/// A table's borders and heading.
const FRAME_ROWS: u16 = 3;
const MAX_PROBLEMS: usize = 4;

/// `rates` is the history of changes a second, newest first.
pub(super) fn draw(activity: &Activity, rates: &[u64], area: Rect, buffer: &mut Buffer) {
    let headline = headline(activity);
    let graph_rows = if rates.is_empty() { 0 } else { 5 };
    let node_rows = (node_rows(activity) + FRAME_ROWS).min(area.height / 2);
    let [top, graph, nodes, busy] =
        Layout::vertical([Length(headline.height() as u16), Length(graph_rows), Length(node_rows), Fill(1)])
            .areas(area);
    let [shards_area, servers_area] = Layout::horizontal([Fill(2), Fill(1)]).areas(nodes);
    let [directories, clients, recalls] = Layout::horizontal([Fill(1); 3]).areas(busy);

    headline.render(top, buffer);
    let history = Sparkline::default().data(rates).direction(RenderDirection::RightToLeft).cyan();
    history.block(Block::bordered().title(" Saved changes a second; q quits ")).render(graph, buffer);
    shards(activity).render(shards_area, buffer);
    servers(activity).render(servers_area, buffer);
    ranking(" Busiest directories, sampled ", &activity.directories, directories).render(directories, buffer);
    ranking(" Busiest clients ", &activity.clients, clients).render(clients, buffer);
    let waits =
        activity.recalled.iter().map(|(name, wait)| [printable(name), format!("{} ms", wait.as_millis())]);
    table(" Unanswered recalls ", ["SESSION", "FOR"], waits)
        .widths([Fill(1), Length(9)])
        .render(recalls, buffer);
}

pub(super) fn as_text(activity: &Activity) -> String {
    const WIDTH: u16 = 120;
    let listed = activity.directories.len().max(activity.clients.len()).max(activity.recalled.len());
    let rows = (node_rows(activity) + FRAME_ROWS).max(listed as u16 + FRAME_ROWS);
    let mut buffer = Buffer::empty(Rect::new(0, 0, WIDTH, headline(activity).height() as u16 + 2 * rows));
    draw(activity, &[], buffer.area, &mut buffer);
    let line = |cells: &[ratatui::buffer::Cell]| cells.iter().map(|cell| cell.symbol()).collect::<String>();
    buffer.content.chunks(WIDTH.into()).map(|cells| line(cells).trim_end().to_owned() + "\n").collect()
}

fn node_rows(activity: &Activity) -> u16 {
    activity.health.shards.len().max(activity.health.servers.len()) as u16
}

fn headline(activity: &Activity) -> Text<'_> {
    let health = &activity.health;
    let colour = if health.healthy { Color::Green } else { Color::Red };
    let rate = format!(" {:.0} saved changes a second", activity.changes_per_s());
    let first = Line::from(vec![
        "The cluster is ".into(),
        verdict(health).fg(colour).bold(),
        ".".into(),
        rate.bold(),
    ]);
    let problems =
        health.problems.iter().take(MAX_PROBLEMS).map(|problem| Line::from(format!("! {problem}")).red());
    std::iter::once(first).chain(problems).collect()
}

fn shards(activity: &Activity) -> Table<'_> {
    let rows = activity.health.shards.iter().map(|shard| {
        let (rates, load) = (activity.shards.get(&shard.id), shard.load);
        [
            Some(shard.id.to_string()),
            shard.leader.map(|server| server.to_string()),
            rates.map(|rates| format!("{:.0}", rates.changes_per_s)),
            rates.map(|rates| format!("{:.0}", rates.queries_per_s)),
            rates.map(|rates| format!("{:.0}", rates.recalls_per_s)),
            load.map(|load| load.waiting.to_string()),
            load.map(|load| load.sessions.to_string()),
            load.map(|load| ByteSize(load.queued_bytes).to_string()),
        ]
        .map(or_dash)
    });
    let headings =
        ["SHARD", "LEADER", "CHANGES/S", "QUERIES/S", "RECALLS/S", "WAITING", "SESSIONS", "BACKLOG"];
    table(" Shards ", headings, rows).widths(headings.map(|heading| Fill(heading.len() as u16 + 1)))
}

fn servers(activity: &Activity) -> Table<'_> {
    let rows = activity.health.servers.iter().map(|server| {
        let process = server.process.as_ref();
        [
            Some(server.id.to_string()),
            activity.cpu.get(&server.id).map(|cores| format!("{cores:.2}")),
            process.map(|process| ByteSize(process.resident_bytes).to_string()),
            process.map(|process| process.connections.to_string()),
        ]
        .map(or_dash)
    });
    table(" Servers ", ["ID", "CORES", "MEMORY", "CLIENTS"], rows).widths([
        Fill(3),
        Fill(6),
        Fill(10),
        Fill(8),
    ])
}

fn ranking<'a>(title: &'a str, busy: &[Busy], area: Rect) -> Table<'a> {
    // The end of a path says most. The borders, the rates and a blank take 12 columns.
    let fit = |name: String| match name.chars().count().checked_sub(area.width.saturating_sub(12).into()) {
        Some(excess @ 1..) => "…".chars().chain(name.chars().skip(excess + 1)).collect(),
        _ => name,
    };
    let rows = busy.iter().map(|busy| [fit(printable(&busy.name)), format!("{:.0}", busy.changes_per_s)]);
    table(title, ["NAME", "CHANGES/S"], rows).widths([Fill(1), Length(9)])
}

fn table<'a, const N: usize>(
    title: &'a str,
    headings: [&'a str; N],
    rows: impl Iterator<Item = [String; N]>,
) -> Table<'a> {
    Table::default()
        .rows(rows.map(Row::new))
        .header(Row::new(headings).bold())
        .block(Block::bordered().title(title))
}

fn or_dash(cell: Option<String>) -> String {
    cell.unwrap_or_else(|| "-".to_owned())
}

/// Labels and paths are chosen by clients, and could otherwise steer the operator's terminal.
fn printable(name: &str) -> String {
    name.replace(char::is_control, "?")
}
