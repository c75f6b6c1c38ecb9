import java.sql.DriverManager;

public class ConnectJdbc {
  public static void main(String[] arguments) throws Exception {
    long startTime = System.nanoTime();
    try (var connection = DriverManager.getConnection(arguments[0])) {
      var result = connection.createStatement().executeQuery("SELECT current_database()");
      result.next();
      System.out.println(result.getString(1) + " " + (System.nanoTime() - startTime) / 1e9);
    }
  }
}
