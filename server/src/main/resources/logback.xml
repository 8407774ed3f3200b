<configuration>
  <!-- One line of key=value pairs for each event, on standard error. -->
  <appender name="stderr" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <pattern>time=%d{yyyy-MM-dd'T'HH:mm:ss.SSSX,UTC} level=%level logger=%logger{0}%replace( %mdc %kvp{NONE} ){'[\s,]+', ' '}message="%replace(%replace(%msg){'["\\]', '\\$0'}){'[\r\n]+', '\\n'}"%n</pattern>
    </encoder>
  </appender>
  <logger name="org.apache.ratis" level="${CROSSWIND_LIBRARY_LOG_LEVEL:-ERROR}"/>
  <!-- It would log every error of a server, which may quote a stored value. -->
  <logger name="org.mariadb.jdbc" level="OFF"/>
  <logger name="io.netty.util.internal.MacAddressUtil" level="ERROR"/>
  <logger name="io.crosswind" level="${CROSSWIND_LOG_LEVEL:-INFO}"/>
  <root level="${CROSSWIND_LIBRARY_LOG_LEVEL:-WARN}">
    <appender-ref ref="stderr"/>
  </root>
</configuration>
