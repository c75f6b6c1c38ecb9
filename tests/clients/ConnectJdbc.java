import java.sql.DriverManager;

public class ConnectJdbc {
  public static void main(String[] arguments) throws Exception {
    // A JVM's first connection loads and compiles the driver, TLS and SCRAM, which takes seconds on a busy machine.
    // This one omits the first proxy, so the driver does not learn that it is dead.
    DriverManager.getConnection(arguments[0].replaceFirst("//[^,/]+,", "//")).close();
    long startTime = System.nanoTime();
    try (var connection = DriverManager.getConnection(arguments[0])) {
      var result = connection.createStatement().executeQuery("SELECT current_database()");
      result.next();
      System.out.println(result.getString(1) + " " + (System.nanoTime() - startTime) / 1e9);
    }
  }
}
