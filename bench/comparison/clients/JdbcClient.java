import java.io.FileInputStream;
import java.io.OutputStream;
import java.net.URI;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import org.postgresql.PGConnection;

/** One driver's side of comparison.drivers, which describes the arguments and the output. */
public class JdbcClient {
  static Connection openConnection(URI url) throws SQLException {
    String[] login = url.getUserInfo().split(":");
    String address = url.getHost() + ":" + url.getPort() + url.getPath() + "?" + url.getQuery();
    return DriverManager.getConnection("jdbc:postgresql://" + address, login[0], login[1]);
  }

  static long countRows(Connection connection, String text) throws SQLException {
    long rowCount = 0;
    try (var statement = connection.prepareStatement(text); var rows = statement.executeQuery()) {
      for (; rows.next(); ++rowCount) rows.getString(1);
    }
    return rowCount;
  }

  public static void main(String[] arguments) throws Exception {
    URI url = new URI(arguments[0]);
    String operation = arguments[1], statement = arguments[2];
    try (Connection connection = openConnection(url)) {
      var copier = connection.unwrap(PGConnection.class).getCopyAPI();
      for (int index = 0; index < Integer.parseInt(arguments[3]); ++index) {
        long startTime = System.nanoTime(), rowCount;
        switch (operation) {
          case "connect" -> {
            try (Connection newConnection = openConnection(url)) {
              rowCount = countRows(newConnection, statement);
            }
          }
          case "query" -> rowCount = countRows(connection, statement);
          case "copy-out" -> rowCount = copier.copyOut(statement, OutputStream.nullOutputStream());
          default -> {
            try (var file = new FileInputStream(arguments[4])) {
              rowCount = copier.copyIn(statement, file);
            }
          }
        }
        System.out.println((System.nanoTime() - startTime) / 1e9 + " " + rowCount);
      }
    }
  }
}
