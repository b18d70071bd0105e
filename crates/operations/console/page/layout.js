// Puts the job's parts in columns, with every wire leading to the right and around the boxes.
//
// Exchanges are drawn on the wires. A wire that passes a column gets a lane in it, which all wires to the same
// place share.

export const BOX_HEIGHT = 56;
const [LANE_HEIGHT, SPACING, SWEEPS] = [2, 12, 4];

// Gives `nodes`, each with a column, a middle `y`, and a `part` unless it is a lane, and the `wires` between them.
export function layOut(parts) {
  const boxes = new Map();
  parts.forEach((part, place) => {
    if (part.kind === "exchange") return;
    const feeds = part.inputs.flatMap((input) => origins(parts, input));
    const column = Math.max(-1, ...feeds.map(({ origin }) => boxes.get(origin).column)) + 1;
    boxes.set(place, { part, feeds, column, height: BOX_HEIGHT });
  });
  const last = Math.max(0, ...[...boxes.values()].map((box) => box.column));
  for (const box of boxes.values()) if (box.part.kind === "sink") box.column = last;

  const { lanes, wires } = route(boxes);
  const nodes = [...boxes.values(), ...lanes];
  const columns = Array.from({ length: last + 1 }, (_, column) => nodes.filter((node) => node.column === column));
  return { nodes, wires, columns: columns.length, height: arrange(columns, wires) };
}

// The boxes that the output of the part at `place` comes from, and the exchange that it crosses, if any.
function origins(parts, place) {
  if (parts[place].kind !== "exchange") return [{ origin: place }];
  return parts[place].inputs.flatMap((input) => origins(parts, input)).map(({ origin }) => ({ origin, exchange: place }));
}

function route(boxes) {
  const [lanes, wires] = [new Map(), []];
  for (const [place, box] of boxes) {
    for (const { origin, exchange } of box.feeds) {
      let to = box;
      for (let column = box.column - 1; column > boxes.get(origin).column; column--) {
        const name = `${place} ${exchange} ${column}`;
        if (!lanes.has(name)) {
          lanes.set(name, { column, height: LANE_HEIGHT, exchange });
          wires.push({ from: lanes.get(name), to, exchange });
        }
        to = lanes.get(name);
      }
      wires.push({ from: boxes.get(origin), to, exchange });
    }
  }
  return { lanes: [...lanes.values()], wires };
}

// Orders each column by where its nodes' neighbours are, so that few wires cross. Gives the height of it all.
function arrange(columns, wires) {
  const extent = (column) => column.reduce((sum, node) => sum + node.height + SPACING, 0);
  const height = Math.max(...columns.map(extent));
  const stack = (column) => {
    const slack = (height - extent(column)) / column.length;
    let top = 0;
    for (const node of column) {
      node.y = top + (node.height + SPACING + slack) / 2;
      top += node.height + SPACING + slack;
    }
  };
  const reorder = (column, near, far) => {
    for (const node of column) {
      const neighbours = wires.filter((wire) => wire[near] === node).map((wire) => wire[far].y);
      if (neighbours.length) node.y = neighbours.reduce((sum, y) => sum + y) / neighbours.length;
    }
    stack(column.sort((one, other) => one.y - other.y));
  };
  columns.forEach(stack);
  for (let sweep = 0; sweep < SWEEPS; sweep++) {
    columns.toReversed().forEach((column) => reorder(column, "from", "to"));
    columns.forEach((column) => reorder(column, "to", "from"));
  }
  return height;
}
