#!/usr/bin/env python3
"""With pgjdbc in simple mode, `weir.wait_for` is still refused (0A000) if a parameter has a cast: `?::bigint` or `CAST(? AS bigint)`, as jOOQ and
hand-written queries have it. The same program works in the default mode. Nor does the call take `::character varying`, `VARCHAR(255)` or `E'sales'`.

Promise: lookups.md ("its arguments must be constants or parameters"; those "may have a cast, such as `::bigint` or `CAST(… AS bigint)`, and may
stand in parentheses").
Steps: one record, and a wait for it with each spelling. With --control the driver is in its default mode. Needs Java and pgjdbc's jar, as $PGJDBC.
Cause: crates/services/sql/src/statement/select.rs `operand` takes one pair of parentheses and one cast. The driver writes `('0'::int8)` for the
parameter, which uses up both. It should read operands recursively. A look-up with such a cast falls back to a query process for the same reason."""
from lib_ledger import *
import glob

PROGRAM = """
import java.sql.*;

public class Waiter {
    public static void main(String[] words) throws Exception {
        Connection link = DriverManager.getConnection(words[0]);
        for (String offset : new String[] {"?", "?::bigint", "CAST(? AS bigint)"}) {
            try (PreparedStatement statement = link.prepareStatement("SELECT weir.wait_for('sales', 0, " + offset + ")")) {
                statement.setLong(1, 0);
                System.out.println(offset + ": " + (statement.executeQuery().next() ? "returns" : "no row"));
            } catch (SQLException error) {
                System.out.println(offset + ": " + error.getSQLState());
            }
        }
    }
}
"""
jar = os.environ.get("PGJDBC") or glob.glob(os.path.expanduser("~/.cache/weir-clients/java/lib/postgresql-*.jar"))[0]
cluster = Ledger("CREATE SOURCE sales (id BIGINT) WITH (topic = 'sales'); CREATE MATERIALIZED VIEW total AS SELECT count(*) AS n FROM sales;")
cluster.send("sales", [(1, dict(id=1))], partition=0)
address = f"jdbc:postgresql://{cluster.ledger}/weir?user=weir" + ("" if CONTROL else "&preferQueryMode=simple")
lines = subprocess.run(["java", "-Xmx128m", "-XX:-UsePerfData", "-cp", jar, saved(PROGRAM, "java"), address], capture_output=True, text=True, check=True).stdout.splitlines()
assert len(lines) == 3
verdict(not all(it.endswith("returns") for it in lines), "; ".join(lines))
