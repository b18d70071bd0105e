import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Reads the tables of fixture.rs through pgjdbc. */
public class WithJdbc {
    static final BigDecimal EXACT = new BigDecimal("-99999999999999999999999999.999999999999");
    static final OffsetDateTime MOMENT = OffsetDateTime.parse("2027-01-01T00:00:00.123456Z");

    public static void main(String[] arguments) throws Exception {
        try (var connection = DriverManager.getConnection(arguments[0])) {
            check(true, connection.isValid(60));
            values(connection);
            scales(connection);
            lookups(connection);
            metadata(connection);
            transactions(connection);
        }
    }

    static void values(Connection connection) throws SQLException {
        var sql = "SELECT * FROM kinds WHERE name = ? AND whole = ? AND exact = ? AND moment = ? AND flag = ?";
        var statement = connection.prepareStatement(sql);
        // After five runs the driver prepares the statement, and asks for binary.
        for (int run = 0; run < 10; run++) {
            statement.setString(1, "f\u00fclle");
            statement.setLong(2, Long.MIN_VALUE);
            statement.setBigDecimal(3, EXACT);
            statement.setObject(4, MOMENT);
            statement.setBoolean(5, true);
            var row = statement.executeQuery();
            check(true, row.next());
            check(Long.MIN_VALUE, row.getLong("whole"));
            check(EXACT, row.getBigDecimal("exact"));
            check(0.25, row.getDouble("real"));
            check(true, row.getBoolean("flag"));
            check(MOMENT, row.getObject("moment", OffsetDateTime.class));
            check("[0, -1]", Arrays.toString(row.getBytes("blob")));
            check(false, row.next());
        }
        check(Types.NUMERIC, statement.getMetaData().getColumnType(3));
        check(12, statement.getMetaData().getScale(3));
    }

    /** Once the driver has prepared a statement, it rounds by the scale that it was told then. */
    static void scales(Connection connection) throws SQLException {
        for (var rate : "1.5 1.5 1.5 1.5 1.5 1.5 1.2345".split(" ")) {
            var statement = connection.prepareStatement("SELECT sum(epoch * ?) FROM epochs WHERE epoch = 1");
            statement.setBigDecimal(1, new BigDecimal(rate));
            var row = statement.executeQuery();
            check(true, row.next());
            check(new BigDecimal(rate), row.getObject(1));
            statement.close();
        }
    }

    static void metadata(Connection connection) throws SQLException {
        var metadata = connection.getMetaData();
        check(List.of("weir"), column(metadata.getCatalogs(), "TABLE_CAT"));
        check(List.of("information_schema", "log", "pg_catalog", "public"), column(metadata.getSchemas(), "TABLE_SCHEM"));
        var tables = metadata.getTables(null, "public", "bills%", new String[] {"TABLE"});
        check(List.of("bills"), column(tables, "TABLE_NAME"));
        var views = metadata.getTables(null, "public", "bills%", new String[] {"VIEW"});
        check(List.of("bills_changes"), column(views, "TABLE_NAME"));
        var columns = metadata.getColumns(null, "public", "epochs", "%");
        check(List.of("int8", "timestamptz"), column(columns, "TYPE_NAME"));
    }

    /** Before and after the driver prepares them, they take the short path. */
    static void lookups(Connection connection) throws SQLException {
        var sql = "SELECT name FROM kinds WHERE name = ANY(?) AND whole < ? AND moment >= ? AND name = ?";
        var statement = connection.prepareStatement(sql);
        statement.setArray(1, connection.createArrayOf("text", new String[] {"fülle", "empty"}));
        statement.setLong(2, 5);
        statement.setObject(3, MOMENT);
        statement.setString(4, "fülle");
        for (int run = 0; run < 8; run++) {
            check(List.of("fülle"), column(statement.executeQuery(), "name"));
        }
        if (!connection.getMetaData().getURL().contains("preferQueryMode=simple")) {
            check(List.of("8"), column(connection.createStatement().executeQuery("SHOW weir.lookups"), "weir.lookups"));
        }
    }

    static void transactions(Connection connection) throws SQLException {
        connection.setAutoCommit(false);
        connection.setReadOnly(true);
        connection.setTransactionIsolation(Connection.TRANSACTION_SERIALIZABLE);
        var statement = connection.createStatement();
        statement.setFetchSize(7);
        var accounts = statement.executeQuery("SELECT account FROM bills");
        var newest = connection.createStatement().executeQuery("SELECT max(epoch) FROM epochs");
        check(List.of("2"), column(newest, "max"));
        check(1000L, column(accounts, "account").stream().distinct().count());
        check("25006", failure(connection, "UPDATE bills SET charge = 0", 0));
        check("25P02", failure(connection, "SELECT 1", 0));
        connection.rollback();
        check("57014", failure(connection, "SELECT sum(value) FROM range(9000000000000)", 1));
    }

    static String failure(Connection connection, String sql, int timeoutSeconds) {
        try (var statement = connection.createStatement()) {
            statement.setQueryTimeout(timeoutSeconds);
            statement.execute(sql);
            return "no error";
        } catch (SQLException error) {
            return error.getSQLState();
        }
    }

    static List<String> column(ResultSet rows, String name) throws SQLException {
        var values = new ArrayList<String>();
        while (rows.next()) {
            values.add(rows.getString(name));
        }
        return values;
    }

    static void check(Object expected, Object actual) {
        if (!expected.equals(actual)) {
            throw new AssertionError("expected " + expected + ", got " + actual);
        }
    }
}
